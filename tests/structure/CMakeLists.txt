include(../support/pytest.cmake)
add_pytest(structure.layers test_layers.py PROCESSORS 1)
