include(../support/pytest.cmake)
add_executable(unseen unseen.c)
target_link_libraries(unseen PRIVATE ffi)

add_pytest(backstop.absent test_absent.py)
foreach(part lsm traced programs)
  add_pytest(backstop.${part} test_emulated.py SELECT ${part} TIMEOUT 1200)
  give_own_cores(2 backstop.${part})
endforeach()
