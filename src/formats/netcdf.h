// Where a netCDF-4 variable isn't just the HDF5 dataset of its name.
#pragma once

#include <string>

#include "formats/hdf5_driver.h"
#include "graph/type.h"

namespace loomsplit::formats::netcdf {

/// An empty dataset that stands for a dimension.
bool is_placeholder(hid_t dataset);

/// A variable that has a dimension's name, but isn't its coordinate, is stored under another.
std::string hidden_name(std::string path);
std::string shown_name(std::string path);

/// An unlimited dimension is as long as the longest of its variables. In other files this is the stored shape.
/// It reads all their headers, unless the shape is `known`.
Shape shape_of_variable(hid_t file, hid_t dataset, const Shape& known);

}  // namespace loomsplit::formats::netcdf
