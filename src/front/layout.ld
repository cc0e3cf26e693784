/* Moves the large arrays out of the way, so that all other variables share one page. The kernel's work between two
 * calls leaves the guest's pages out of the TLB, and a forked child has to copy each one that it writes. A name that
 * is missing here does no other harm. */
SECTIONS {
  .data.small : ALIGN(4096) {
    /* Those that every turn of an event loop reads. See guest/wait/cold_turn.hpp. */
    nearwire_turn_data = .;
    *(.data.*single_threadedE .data.*spinning_is_allowedE)
    *(.bss.*own_clock* .bss.nearwire_descriptor_table .bss.nearwire_thread_offset .bss.*8mappingsE
      .bss.*mappings_reach* .bss.*movesE .bss.*7barrierE .bss.*is_aloneE .bss.nearwire_wakes_may_be_owed
      .bss.*7verdictE .bss.*may_call_unseenE .bss.*bells_are_scarceE .bss.nearwire_stands_aside)
    *(.bss.*socket_records*)
    nearwire_turn_data_end = .;
    *(.data._ZN8nearwire*)
    /* These fill the gap before an aligned record. */
    *(.bss.nearwire_main_thread .bss.nearwire_taken_records .bss.*12record_countE .bss.*12vfork_parentE
      .bss.*15newest_stand_inE)
    *(.bss.*12first_recordE)
    /* Threads write these for each connection or sleep. Beside the flags that every call reads, each write would
     * cost every other thread a miss. */
    . = ALIGN(64);
    *(.bss.*12process_lockE .bss.*14programs_callsE .bss.*12guests_callsE .bss.*13last_began_atE
      .bss.*7changesE .bss.*8followedE .bss.*17of_first_listenerE)
    . = ALIGN(64);
    *(.bss.*14companies_lockE .bss.*8lookoutsE .bss.*8ear_lockE .bss.*11lost_slicesE)
    . = ALIGN(64);
    *(.bss.*household*)
    . = ALIGN(64);
  }
} INSERT BEFORE .bss;

SECTIONS {
  .bss.large (NOLOAD) : {
    *(.bss.nearwire_mailbox)
    /* A child reads those of the second line, and finds them mapped since its parent has written the first. */
    *(.bss.*5front*stranger*)
    *(.bss.*bell_sets* .bss.*9companiesE .bss.*known_entries*
      .bss.*10restartingE .bss.*kept_copies* .bss.*relayed_mappings*
      .bss.*was_polled_before*)
    *(.bss.nearwire_entries .bss.*fileless* .bss.*known_queues* .bss.*9held_backE .bss.*9strangersE .bss.*_vmsE
      .bss.*16peers_namespacesE .bss.*7actionsE .bss.*poll_memory* .bss.*unknown_users* .bss.*3farE
      .bss.*first_path* .bss.*own_path* .bss.*prospects* .bss.*known_code* .bss.*times_ignored* .bss.*_linksE)
    /* Last, so that the memory that is mapped over it splits no mapping in two. */
    *(.bss.*family_page*)
  }
} INSERT AFTER .bss;

/* The code of such a turn, with the upkeep that a quiet socket does at each call. */
SECTIONS {
  .text.turn : {
    nearwire_turn_code = .;
    *.cpp.o(.text.hot.*)
    *(.text*keep_upE* .text*keep_up_aside* .text*put_keepalive_back* .text*is_spell_review_due*
      .text*look_for_map_now_and_then* .text*leave_if_abandoned* .text*run_on_spare_stack* .text*8TurnLock8try_takeE*
      .text*5MovesC* .text*7channel4wakeI* .text*review_home* .text*follow_plan* .text*may_be_placed*
      .text*filter_allows_affinity* .text*9ticks_nowE* .text*10is_runningE* .text*9cookie_ofE* .text*13move_clock_onE*
      .text*15process_barrierE* .text*11this_threadE* .text*14note_bulk_readE* .text*9note_bulkE*
      .text.unlikely.nearwire_try_short_* .text.unlikely.*send_segments*)
    *.S.o(.text.hot)
    nearwire_turn_code_end = .;
  }
} INSERT BEFORE .text;
