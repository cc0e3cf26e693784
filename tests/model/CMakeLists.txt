include(../support/pytest.cmake)

add_pytest(model test_model.py PROCESSORS 1)
