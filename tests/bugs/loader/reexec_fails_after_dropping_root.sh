#!/bin/bash
# Status: fixed
# Ringless: It checks how a program starts and runs with the library, which needs no ring.
# Prints: the worker runs as 65534
#
# A Go daemon that runs as root starts an unprivileged worker by executing /proc/self/exe. That fails with
# EPERM once its file has been upgraded (replaced by a rename, as the manual advises), or if it lies in a
# folder that the worker's user cannot enter. Both work on plain TCP, and are the reason why programs use
# /proc/self/exe.
#
# `control` leaves the file in place, in an open folder.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >main.go <<'END'
package main

import ("fmt"; "os"; "os/exec"; "syscall")

func main() {
	if os.Args[1] == "worker" { fmt.Println("the worker runs as", os.Getuid()); return }
	if os.Args[1] == "upgrade" {
		bytes, _ := os.ReadFile(os.Args[0])
		os.WriteFile("new", bytes, 0755)
		os.Rename("new", os.Args[0])
	}
	worker := exec.Command("/proc/self/exe", "worker")
	worker.Stdout = os.Stdout
	worker.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 65534, Gid: 65534}}
	if err := worker.Run(); err != nil { fmt.Println(err); os.Exit(1) }
}
END
CGO_ENABLED=0 GOCACHE=$work/cache go build -o daemon main.go || exit 2
mkdir -m $([ $control = 1 ] && echo 755 || echo 700) private && install -m 755 daemon private/
compare ./daemon $([ $control = 1 ] && echo stay || echo upgrade)
compare private/daemon stay
exit $result
