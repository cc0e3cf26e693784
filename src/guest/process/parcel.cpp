#include "guest/process/parcel.hpp"

#include <sys/stat.h>

#include "guest/process/hand_back.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/offers.hpp"
#include "guest/sys/standard_numbers.hpp"

namespace nearwire::guest {
namespace {

// The saved bytes follow it, up to the end of the file.
struct ParcelHeader {
  uint32_t size = sizeof(ParcelHeader);
  int32_t error = 0;
  uint64_t cookie = 0;  // of the socket
  wire::Reason barrier = wire::Reason::kNone;
  bool has_failed = false;
  bool keeps_own_name = false;
  sockaddr_in6 own_name{};
  uint64_t doubt = 0;
  uint64_t answer_at = 0;
  uint64_t side = 0;  // for a proof pipe. Release 0.4.0 has neither
};

size_t size_of(int file) {
  struct stat inode {};
  sys(SYS_fstat, file, &inode);
  return inode.st_size;
}

bool write_parcel(int file, const ParcelHeader& header, const unsigned char* bytes, size_t count) {
  return file_may_hold(sizeof header + count) &&
         sys(SYS_write, file, &header, sizeof header) == sizeof header &&
         (count == 0 || sys(SYS_write, file, bytes, count) == word(count));
}

// With null `programs`, some holder has published the bytes already.
bool load_saved_bytes(Socket& socket, int file, size_t offset, const HeldOptions* programs) {
  const size_t size = size_of(file);
  if (size <= offset) return true;
  SavedBytes* saved = SavedBytes::create(size - offset);
  if (saved == nullptr ||
      sys(SYS_pread64, file, saved->front(), saved->unread(), offset) != word(saved->unread())) {
    if (saved != nullptr) saved->unmap();
    return false;
  }
  if (programs != nullptr) saved->publish(socket.descriptor, *programs);
  const Locked locked(process_lock);
  take_saved(socket, *saved);
  return true;
}

}  // namespace

int make_parcel(Socket& socket) {
  if (!can_be_shared(socket)) return -1;
  const auto file = static_cast<int>(open_own(SYS_memfd_create, "nearwire-parcel", MFD_CLOEXEC));
  if (file < 0) return -1;
  const InTurn receiving(socket, socket.in.turn);
  SavedBytes* saved = socket.saved.load();
  const SavedBytes::Turn turn(saved, socket.descriptor);
  const ParcelHeader header{
      .error = socket.error.load(),
      .cookie = socket.holders.cookie(),
      .barrier = socket.barrier == wire::Reason::kClosing ? socket.barrier : wire::Reason::kNone,
      .has_failed = socket.has(Fact::kHasFailed),
      .keeps_own_name = socket.has(Fact::kKeepsOwnName),
      .own_name = socket.own_name,
      .doubt = socket.doubt.load(),
      .answer_at = socket.answer_at,
      .side = socket.side};
  if (write_parcel(file, header, saved != nullptr ? saved->front() : nullptr,
                   saved != nullptr ? saved->unread() : 0))
    return file;
  sys(SYS_close, file);
  return -1;
}

bool open_parcel(Socket& socket, int parcel, int proof_pipe) {
  constexpr long kLeastHeader = offsetof(ParcelHeader, side);
  ParcelHeader header;
  if (sys(SYS_pread64, parcel, &header, sizeof header, 0) < kLeastHeader || header.size < kLeastHeader)
    return false;
  socket.answer_at = header.answer_at;
  socket.doubt.store(header.doubt);
  socket.own_name = header.own_name;
  // It has met an agent, so an error of its own may have to be handed back.
  socket.offering.cookie = socket.holders.cookie();
  if (header.keeps_own_name) socket.note(Fact::kKeepsOwnName);
  if (header.has_failed) socket.note(Fact::kHasFailed);
  if (header.error != 0) hold_error(socket, header.error);
  if (!load_saved_bytes(socket, parcel, header.size, nullptr)) return false;
  const Locked locked(process_lock);
  // The pipe would take the new cookie of a restored socket for proof.
  if (proof_pipe >= 0 && header.cookie == socket.holders.cookie()) {
    socket.side = header.side % 2;
    socket.proof_pipe = private_copy_anywhere(proof_pipe);
  }
  if (header.barrier != wire::Reason::kNone) bar_from_rings(socket, header.barrier);
  refresh_path(socket);
  return true;
}

bool take_unread_from(Socket& socket, int file, const HeldOptions& programs) {
  return load_saved_bytes(socket, file, 0, &programs);
}

}  // namespace nearwire::guest
