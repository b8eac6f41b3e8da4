# edge-3: a worker tried only the first address of a name

Found by the independent tester of the network edge (a model).

## How it showed
No connection in 45 s while the first address dropped packets.

## Cause
Addresses were tried in sequence, and the attempt's timeout came first.

## Fix
The next address is tried as well after 0.25 s, for workers and for links.

## Tests
`test_second_address_is_tried_while_the_first_drops_packets`.

## Cost and limits
Not measured.
