include(../support/pytest.cmake)

add_pytest(model test_model.py PROCESSORS 1)
add_pytest(model.holders test_holders.py PROCESSORS 1)
add_pytest(model.claim test_claim.py PROCESSORS 1)
add_pytest(model.deaths test_deaths.py PROCESSORS 1)
add_pytest(model.closing test_closing.py PROCESSORS 1)
