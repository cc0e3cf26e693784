#!/usr/bin/python3
# Open: this test is expected to fail.
"""`ruby --yjit` under the library stays on TCP for good, though the manual says that Ruby's own code memory keeps rings.

Control: the same program without `--yjit`.
"""
from rig import run

run(r"""
require "socket"
exec("ruby", "--yjit", $0, ARGV[0], "0") if ARGV[1] == "1"
s = TCPSocket.new(ARGV[0], 7000)
segments = -> { File.readlines("/proc/net/snmp").grep(/^Tcp:/)[1].split[10].to_i }
is_fast = 100.times.any? do
  before = segments.call
  200.times { s.write("x") && s.readpartial(1) }
  sleep 0.05
  ENV["LD_PRELOAD"].nil? || segments.call - before < 50
end
puts is_fast ? "fast" : "on TCP"
""", lambda said: said == "fast", suffix=".rb", interpreter=["ruby"], seconds=20)
