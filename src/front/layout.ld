/* Moves the large arrays out of the way, so that all other variables share one page. The kernel's work between two
 * calls leaves the guest's pages out of the TLB, and a forked child has to copy each one that it writes. A name that
 * is missing here does no other harm. */
SECTIONS {
  .bss.large (NOLOAD) : {
    *(.bss.nearwire_mailbox)
    *(.bss.nearwire_entries .bss.*stranger* .bss.*fileless* .bss.*known_queues* .bss.*household* .bss.*8mappingsE
      .bss.*own_levels* .bss.*7actionsE .bss.*poll_memory* .bss.*unknown_users* .bss.*bell_sets* .bss.*3farE
      .bss.*first_path* .bss.*known_code* .bss.*times_ignored* .bss.*_linksE)
  }
} INSERT AFTER .bss;
