include(../support/pytest.cmake)
add_pytest(packaging test_package.py PROCESSORS 2 TIMEOUT 600)
set_tests_properties(packaging PROPERTIES RESOURCE_LOCK last_cores)  # for its demo
add_pytest(systemd test_systemd.py)
add_pytest(cni test_cni.py)
add_pytest(doctor test_doctor.py)
add_pytest(first_use test_first_use.py ENVIRONMENT PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/containers)
add_pytest(upgrade_installed test_upgrades.py TIMEOUT 1500)
