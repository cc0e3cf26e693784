include(../support/pytest.cmake)
set(agent_helpers PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/agent)
add_pytest(operations.figures test_figures.py)
add_pytest(operations.assess test_assess.py)
add_pytest(operations.commands test_commands.py ENVIRONMENT ${agent_helpers})

set(hooks ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/socket_hooks.bpf.o)
add_custom_command(OUTPUT ${hooks}
  COMMAND clang -O2 -target bpf -I/usr/include/${CMAKE_LIBRARY_ARCHITECTURE}
          -c ${CMAKE_CURRENT_SOURCE_DIR}/socket_hooks.bpf.c -o ${hooks}
  DEPENDS socket_hooks.bpf.c)
add_custom_target(socket_hooks ALL DEPENDS ${hooks})
add_pytest(operations.services test_services.py ENVIRONMENT ${agent_helpers})
add_pytest(operations.debians_kernel test_debians_kernel.py SELECT "not under_emulation" PROCESSORS 4
           ENVIRONMENT ${agent_helpers})
