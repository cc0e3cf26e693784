#!/bin/bash
# Status: fixed
# Ringless: It checks how a program starts and runs with the library, which needs no ring.
# Prints: 0 of 100 helpers failed +
#
# A parent starts a Go or static program and then removes its file, as programs do that unpack a helper into
# a temporary folder. That is safe on Linux once Start() or posix_spawn has returned. Under Nearwire the
# child nearly always prints "nearwire: cannot execute" and exits with 126.
#
# `control` removes the file after the child has ended.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >main.go <<'END'
package main

import ("fmt"; "os"; "os/exec")

func main() {
	if os.Args[1] == "helper" { return }
	failures, last := 0, ""
	for i := 0; i < 100; i++ {
		if os.Link(os.Args[0], "helper") != nil { panic("link") }
		child := exec.Command("./helper", "helper")
		if err := child.Start(); err != nil { panic(err) }
		if os.Args[1] == "0" { os.Remove("helper") }
		if err := child.Wait(); err != nil { failures++; last = err.Error() }
		os.Remove("helper")
	}
	fmt.Println(failures, "of 100 helpers failed", last)
}
END
CGO_ENABLED=0 GOCACHE=$work/cache go build -o parent main.go || exit 2
compare ./parent $control
exit $result
