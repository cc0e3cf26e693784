include(../support/pytest.cmake)

add_executable(lab_subject subject.cpp)

add_pytest(lab_commands test_lab_commands.py PROCESSORS 1)
add_pytest(lab_parting test_lab_parting.py)
add_pytest(lab_faults test_lab_faults.py PROCESSORS 1)
add_pytest(lab_machines test_lab_machines.py PROCESSORS 1)
