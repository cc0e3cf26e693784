include(../support/pytest.cmake)
add_pytest(kernel.debian test_debian_kernel.py PROCESSORS 4 TIMEOUT 3000)
