// Acts on the notices in the mailbox (link/notices.hpp), and takes the process out of its channels.
#pragma once

namespace nearwire::guest {

// The handler behind `handle_agent_notices`. Takes process_lock.
void act_on_notices();

// The rest need process_lock.

// Passes what sockets have posted (socket/news.hpp) on to their epoll sets, and makes the transitions that
// are due.
void deliver_news();

// Leaves every slot and channel, and closes the session.
void end_session();
// Also closes the rest of the guest's descriptors, where it can do without them; never keeps `needed`.
void give_up_descriptors(int needed);

}  // namespace nearwire::guest
