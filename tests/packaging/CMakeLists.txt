include(../support/pytest.cmake)
add_pytest(packaging test_package.py PROCESSORS 2 TIMEOUT 600)
add_pytest(cni test_cni.py)
add_pytest(doctor test_doctor.py)
