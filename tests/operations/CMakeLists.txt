include(../support/pytest.cmake)
add_pytest(operations.figures test_figures.py)
add_pytest(operations.assess test_assess.py)
add_pytest(operations.commands test_commands.py ENVIRONMENT PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/agent)
