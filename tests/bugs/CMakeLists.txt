include(../support/pytest.cmake)

# The executable files are the scripts, and the others are what they share.
file(GLOB files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} */*.py */*.sh)
foreach(file IN LISTS files)
  file(STRINGS ${file} first_line LIMIT_COUNT 1)
  if(first_line MATCHES "^#!")
    get_filename_component(name ${file} NAME_WE)
    add_pytest(bug.${name} test_bugs.py SELECT ${file} PROCESSORS 3 TIMEOUT 1500)
    set_tests_properties(bug.${name} PROPERTIES COST 1)
  endif()
endforeach()

# They time a worker's start, and their many namespaces hold up the kernel for other tests.
set_tests_properties(bug.full_host_worker_takes_long_to_return bug.dead_workers_taps_delay_its_successor
                     bug.restarts_and_a_move_add_up bug.absent_host_delays_new_workers_verdict
                     PROPERTIES RUN_SERIAL ON)
# Their set-up needs a machine that answers promptly, with or without Nearwire.
set_tests_properties(bug.quick_return_is_taken_for_crash bug.connect_during_a_restart_is_reset
                     PROPERTIES RUN_SERIAL ON)
# On busy cores plain TCP loses a response too. The second makes its own load, and compares the two there.
set_tests_properties(bug.uwsgi_reload_truncates_downloads bug.uwsgi_reload_on_busy_cores_truncates_downloads
                     PROPERTIES RUN_SERIAL ON)
