# test_moves.py is run by hand, as journal/libvirt.md says.
include(../support/pytest.cmake)
add_pytest(libvirt.prepare test_prepare.py)
