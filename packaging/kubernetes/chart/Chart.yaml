apiVersion: v2
name: nearwire
description: Carries TCP connections between pods on one node through shared memory
type: application
version: 0.6.0
appVersion: 0.6.0
