include(../support/pytest.cmake)

add_executable(count_instructions count_instructions.cpp)

add_pytest(instructions.calls test_instructions.py)
