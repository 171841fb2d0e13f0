# The mixed traffic on 20 machines

## Questions

One machine has no cost per packet, no processors of different speeds and too few cores for the collapse of 0.4.0. So these need the 20 machines:

1. Where does the time go before the changes of entries 910 to 949, for each kind of traffic?
2. Do the changes carry 1.5M documents/s through a rack's power loss, beside 0.4.0 on the same machines?
3. At twice that rate, is a node declared absent or a copy removed?
