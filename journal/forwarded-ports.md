# Desktops behind NAT

## The problem

A model-run tester set a listener on twelve desktops behind one router, as the manual advised. They relayed nothing, and nothing said so. Only a forwarded port of the listener's own number worked, since a peer could name no other.

## What was built

- **The peer names a port, and never an address.** The bridge adds the address from which the peer calls, as before. So nobody can have a bridge or a crowd of children dial a third party.
- **The bridge tells what its call back found,** in the next beat after that has changed. The pass already showed whether a peer had been reached. But it cannot tell a test that has failed from one that is still to come, or from an address outside the dial ranges.
- The peer logs each new reason once, and has it in its status.

With twelve peers behind a router in network namespaces, 0 of 1,200 deliveries came from peers while no port was forwarded, and the status and log named the address that was tried.
With forwarded ports of other numbers, 900 did. The rest are the three bridges' own pushes to their roots.

## Not built

UPnP and hole punching. Most devices are phones, which could not relay with them either, and watching closed channels saves the bridges more than all desktops could.

A peer that has been found unreachable still tells its parents that it listens, so it can take one of the four places that a parent keeps for relays.
