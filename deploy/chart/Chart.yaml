apiVersion: v2
name: steadycast
description: A whole Steadycast site, with relays in zones, gateways, and certificates by ACME.
type: application
version: 1.0.0
kubeVersion: ">=1.30.0-0"
