#include "state/etcd.h"
