// SPDX-License-Identifier: GPL-2.0-or-later
// Turns IP packets on the standard input into pcapng on the standard output. Before each packet are two
// 64-bit numbers: its time in nanoseconds since 1970, and its size.
#include <wiretap/wtap.h>
#include <wsutil/wslog.h>

#include <csignal>
#include <cstdint>
#include <cstdio>
#include <initializer_list>
#include <iostream>

namespace {

int fail(int error) {
  fprintf(stderr, "nearwire: cannot write the capture: %s\n", wtap_strerror(error));
  return 1;
}

bool take(void* into, size_t size) {
  return std::cin.read(static_cast<char*>(into), static_cast<std::streamsize>(size)).good();
}

}  // namespace

int main() {
  constexpr uint64_t kSecond = 1'000'000'000;
  static guint8 packet[1 << 16];
  // The end of the input ends it, so that the file is whole.
  for (const int ignored : {SIGINT, SIGTERM, SIGHUP}) signal(ignored, SIG_IGN);
  ws_log_init("nearwire-pcapng", nullptr);  // or it logs each packet
  wtap_init(FALSE);
  wtap_dump_params form{};
  form.encap = WTAP_ENCAP_RAW_IP;
  form.tsprec = WTAP_TSPREC_NSEC;
  int error = 0;
  gchar* detail = nullptr;
  wtap_dumper* const file =
      wtap_dump_open_stdout(wtap_pcapng_file_type_subtype(), WTAP_UNCOMPRESSED, &form, &error, &detail);
  if (file == nullptr) return fail(error);
  std::ios::sync_with_stdio(false);  // for a buffer that tells what is waiting
  for (;;) {
    if (std::cin.rdbuf()->in_avail() <= 0 && wtap_dump_flush(file, &error) == FALSE) return fail(error);
    struct {
      uint64_t time;
      uint64_t size;
    } head{};
    if (!take(&head, sizeof head) || head.size > sizeof packet || !take(packet, head.size)) break;
    wtap_rec record{};
    record.rec_type = REC_TYPE_PACKET;
    record.presence_flags = WTAP_HAS_TS;
    record.ts = {static_cast<time_t>(head.time / kSecond), static_cast<int>(head.time % kSecond)};
    record.rec_header.packet_header.caplen = record.rec_header.packet_header.len = head.size;
    record.rec_header.packet_header.pkt_encap = form.encap;
    if (wtap_dump(file, &record, packet, &error, &detail) == FALSE) return fail(error);
  }
  return wtap_dump_close(file, nullptr, &error, &detail) == FALSE ? fail(error) : 0;
}
