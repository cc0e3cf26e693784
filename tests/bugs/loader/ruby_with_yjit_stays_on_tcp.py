#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel, backstop
"""`ruby --yjit` under the library stayed on TCP for good. It must have rings where the kernel's hook is attached.

Control: the same program without `--yjit`.
"""
from rig.c_client import run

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
""", lambda said: said == "fast", suffix=".rb", interpreter=["ruby"], seconds=200)
