loomsplit_library(client loomsplit_api loomsplit_arrays)

# The command line reaches this library through the API's.
target_link_libraries(loomsplit_api INTERFACE loomsplit_client)
