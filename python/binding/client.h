#pragma once

#include <pybind11/pybind11.h>

namespace loomsplit {

void bind_client(pybind11::module_& module);

}  // namespace loomsplit
