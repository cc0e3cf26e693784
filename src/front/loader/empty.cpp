// The library that a program under the loader gets in place of libnearwire.so. See disguise.hpp.
