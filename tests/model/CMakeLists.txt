include(../support/pytest.cmake)

add_pytest(model test_model.py PROCESSORS 1)
add_pytest(model.heirs test_heirs.py PROCESSORS 1)
